# One leadership controller, and a primary per cell
