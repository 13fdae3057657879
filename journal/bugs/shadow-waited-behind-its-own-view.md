# The rebuild of an outgrown view waited behind the work that it was to end

- **Showed as.** Under a queue, ten truncated views of a `min` trailed for 70 s, although their rebuilds were due after five.
- **Found by.** A developer, a model, in the benchmark's `sliding` variant.
- **Cause.** The shadow was a new view like any other. Each trailing view went first for 5 s of each thread, a full cluster stopped its steps, and it had to pass a trial beside the view that it replaces.
- **Fix.** While its view trails, the shadow shares that view's place, and whichever has had less time goes first. While that view trails or any is shed, it needs no room.
- **Cost.** A view that would have caught up can take twice as long. A partitioned join that is dearer than the broadcast enters untried, and may have one more view shed.
- **Open.** The views can still trail once, for about the time that building them takes.
- **Test.** `the_shadow_of_an_outgrown_view_waits_for_room_only_while_no_view_waits_for_it`. [The figures](../unbounded-epochs.md) are from single runs.
