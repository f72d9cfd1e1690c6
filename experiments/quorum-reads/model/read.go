package main

// rules selects the read protocol. The zero value is the proposed rule, with leader pages and follower pages.
type rules struct {
	// These two select a part of the rule.
	omitsTermRule, omitsIndexRule bool
	// acknowledgesDirectly makes a write visible once a quorum has stored it, before its leader knows.
	acknowledgesDirectly bool

	// Each of these removes a condition.
	needsFewerReports       bool
	usesEarlierReports      bool
	claimsTermBeforeReady   bool
	claimsTermBeforeApply   bool
	reportsOnlyUnapplied    bool
	reportsOnlyCommitted    bool
	ignoredKind             entryKind
	servesPastPrepared      bool
	servesUncommitted       bool
	reportsWhileUnverified  bool
	ignoresRejoins          bool
	ignoresGeneration       bool
	countsOnlyOldVoters     bool
	keepsFenceOnLeader      bool
	servesBelowOwnFence     bool
	ignoresPendingHandovers bool
}

func (checked *model) visitReadSteps(current *state, visit visitor) {
	if !current.read.isStarted {
		checked.visitStarts(current, visit)
		return
	}
	for index := range checked.countReplicas() {
		own := &current.replicas[index]
		checked.visitReplies(current, index, &own.process, visit)
		if own.hasOutdatedCopy {
			checked.visitReplies(current, index, &current.outdatedCopy, visit)
		}
	}
}

// visitStarts chooses the page. One above the chosen entries of this instant has every earlier write, unless it is uncommitted.
func (checked *model) visitStarts(current *state, visit visitor) {
	visibleIndex, chosen := current.knownCommitIndex, &current.chosen
	if checked.acknowledgesDirectly {
		visibleIndex = chosen.length
	}
	for pageIndex := range chosen.length + 1 {
		started := read{isStarted: true, pageIndex: pageIndex, omitsFencedWrite: pageIndex < current.fenceIndex}
		for index := pageIndex; index < visibleIndex; index++ {
			started.isStale = started.isStale || chosen.entries[index].kind.changesAnswer()
		}
		if chosen.findLast(kindPrepare, visibleIndex) != 0 && chosen.findLast(kindResolve, pageIndex) == 0 {
			started.isStale = true
		}
		for started.pageTerm = 0; started.pageTerm <= checked.maxTerm; started.pageTerm++ {
			if started.pageTerm == 0 && checked.omitsIndexRule || started.pageTerm != 0 && checked.omitsTermRule {
				continue
			}
			next := *current
			next.read = started
			visit(&next, step{"the read starts; its page will have index %d and term %d", [2]uint8{pageIndex, started.pageTerm}})
		}
	}
}

func (checked *model) visitReplies(current *state, index int, own *process, visit visitor) {
	if !own.isVerified && !checked.reportsWhileUnverified {
		return
	}
	if !current.read.hasPage && checked.canServePage(current, own) {
		next := *current
		next.read.hasPage = true
		if last := own.log.findLast(kindPutInside, own.log.length); checked.servesUncommitted && last > current.chosen.length {
			next.read.isUncommitted = true
		}
		visit(&next, step{"a replica of term %d with %d entries serves the page", [2]uint8{own.term, own.log.length}})
	}
	if !current.replicas[index].hasConfirmed && checked.confirmsPage(current, own) {
		next := *current
		next.replicas[index].hasConfirmed = true
		visit(&next, step{"a replica of term %d with %d entries confirms the page", [2]uint8{own.term, own.log.length}})
	}
}

// canServePage lets a follower's applied index be any index up to its commit index.
func (checked *model) canServePage(current *state, own *process) bool {
	pageIndex, pageTerm := current.read.pageIndex, current.read.pageTerm
	switch {
	case pageIndex > own.commitIndex || own.log.findLast(kindHandover, pageIndex) != 0:
		return false
	case own.log.findLast(kindPrepare, pageIndex) > own.log.findLast(kindResolve, pageIndex) && !checked.servesPastPrepared:
		return false
	case pageTerm == 0:
		return true
	}
	return own.isLeader && own.term == pageTerm && (own.isReadyLeader() || checked.claimsTermBeforeReady) &&
		(pageIndex == own.commitIndex || checked.claimsTermBeforeApply) && (pageIndex >= own.fenceIndex || checked.servesBelowOwnFence)
}

// confirmsPage is the client's test of one report.
func (checked *model) confirmsPage(current *state, own *process) bool {
	page, chosen, log := &current.read, &current.chosen, &own.log
	generation := chosen.countGenerations(page.pageIndex)
	if !checked.ignoresGeneration && (log.countGenerations(own.commitIndex) != generation ||
		log.countGenerations(log.length) != generation && !checked.ignoresPendingHandovers) {
		return false
	}
	if !checked.ignoresRejoins && log.findLast(kindRejoin, log.length) != chosen.findLast(kindRejoin, page.pageIndex) {
		return false
	}
	if page.pageTerm != 0 && (own.term <= page.pageTerm || checked.usesEarlierReports) {
		return true
	}
	return !checked.omitsIndexRule && checked.findConflictIndex(own) <= page.pageIndex
}

// findConflictIndex returns the highest index that can change the span's rows. Descriptor changes have their own test.
func (checked *model) findConflictIndex(own *process) uint8 {
	for index := own.log.length; index > own.fenceIndex; index-- {
		kind := own.log.entries[index-1].kind
		isOmitted := kind == checked.ignoredKind || kind == kindHandover ||
			checked.reportsOnlyUnapplied && index <= own.commitIndex || checked.reportsOnlyCommitted && index > own.commitIndex
		if kind.changesAnswer() && !isOmitted {
			return index
		}
	}
	return own.fenceIndex
}

// isAccepted reports whether the client returns the page.
func (checked *model) isAccepted(current *state) bool {
	if !current.read.hasPage {
		return false
	}
	sets, confirmationCount := current.chosen.getVoterSets(current.read.pageIndex), 0
	if checked.countsOnlyOldVoters {
		sets = setOld
	}
	for _, own := range current.replicas {
		if own.hasConfirmed {
			confirmationCount++
		}
	}
	return checked.needsFewerReports && confirmationCount >= checked.voterCount/2 ||
		checked.hasQuorum(current, sets, func(index int) bool { return current.replicas[index].hasConfirmed })
}

// findViolation judges a state whose page is accepted. It returns an empty string if the page is correct.
func findViolation(current *state) string {
	switch {
	case current.read.isStale:
		return "the page lacks an earlier write"
	case current.read.isUncommitted:
		return "the page has an uncommitted write"
	case current.read.omitsFencedWrite && current.chosen.getTerm(current.fenceIndex) == current.fenceTerm &&
		current.chosen.entries[current.fenceIndex-1].kind == kindPutInside:
		return "the page lacks a fenced write"
	}
	return ""
}
