# A slow machine dated rows early once its coordinator had taken over

- **Showed as.** One machine, with a standby and a worker, was two days behind. After that standby had taken over, `now()` in writes through its worker was two days old, and a retention deleted those rows.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** The confirmed time ran on only as far as the barrier's time bore it out, and a term's first barrier has the leader's own. Once it had fallen, two slow clocks kept it there.
- **Fix.** It also runs on as far as half of the nodes' clocks bear it out.
- **Also checked.** To go by any one clock would let a single clock that is ahead keep a wrong time alive.
- **Cost.** After all clocks were ahead for over an hour, the confirmed time comes back only once most of them have.
- **Tests.** `test_a_slow_machine_whose_coordinator_has_taken_over_dates_no_row_early`, `the_confirmed_time_goes_back_only_with_most_clocks`.
