module oneround

go 1.24
