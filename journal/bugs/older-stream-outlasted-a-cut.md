# An older Flight stream outlasted a newer one

- **Found by.** The simulation: seed 9000060 at `300c5573`, the only one of 9,000,000 to 9,000,130 that failed. Later commits give that seed another story.
- **Shows as.** "Offset 22 of producer 2 is acknowledged on a stream that was fenced", 0.8 s after a link between the two workers had been resumed. No read had been failed yet, and the generation had not changed.
- **Likely cause,** from reading. A stream that is opened again after a broken link carries its age, and a delay on the way makes it look younger. If it passes a new stream that waits in `confirm_home`, that one opens without an error but loses by its age. 0.33.0 has the same code.
- **Open.** It has not been shown on real processes, and no fix has been tried. A proposal: let a resumed stream keep the time of arrival that its home has for it.
- **Tests.** None.
