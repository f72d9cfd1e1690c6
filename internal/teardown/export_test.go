package teardown

func (holder *Holder) GetProcessID() int { return holder.processID }
