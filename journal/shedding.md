# Shedding: who is late when the load no longer fits

**Since replaced** by [one rule for overload](overload.md).

## The problem

Admission can't foresee a machine that slows down, or [views that grow dearer](five-seconds.md#runs-to-their-end). All views of the busy tables then fell behind together, and nothing could take a ready view back.

## The rule

A table may put 2.25 s of its [steady rate](who-goes-first.md#behind-means-larger-epochs) into an epoch. So the steady load fits exactly if such an epoch takes 2.25 s at most, and that one deadline is the signal.
Workers report what part of an epoch's cost was steady, so a flood or a statement sheds nothing. When two epochs in a row miss, the next barrier names the youngest views, and they trail as any stopped view does.

## Measured

One worker with one thread has ten equal views at a load of 70%, and is then stopped for 10 ms in every 20, as in `tests/capacity/test_overload.py`. Other programs shared its cores, so its speed varied besides. Each row is one run.

| build | half speed for | the oldest view, at most | what happened |
| --- | --: | --: | --- |
| views return after one quick epoch (`5246f5e7`, `control: the youngest views trail when the steady load misses the deadline`) | 60 s | 23.2 s | late for 90% of the time, with no view out at the end; not traced |
| the same | 30 s | 9.5 s, and rising | five were shed, and two came back at once |
| **as it is now** | 60 s | **6.7 s** | late for the first 10 s or so, and then at most 4.4 s. The five youngest trailed, and all were back about 18 s after the end |
| `f5b0a632`, without shedding | 60 s | 25.0 s | no view trailed, and all fell further behind throughout |

**The first build lost** for two reasons, which the second run's log shows. One epoch of 1.5 s let two views return while the producer still had a backlog. The next epochs took 2.8, 2.2 and 2.9 s, which is never
two misses in a row; and after four long ones the table lost its steady rate, so its load passed for a flood. Now the load falls only by halves, no view returns while steady writers are held back, one miss is enough
while any view is out, and a rate is lost after eight long epochs. These four were not measured apart.

## Other options

None of these was built.

| option | why not |
| --- | --- |
| Shed after one miss | That epoch alone gives 2 + 2.8 s and an upload, so the oldest views are late anyway. And each pause, rescan or cold cache would make reads of half of the views wait. |
| Run views by rank within an epoch, and stop the rest at the deadline | It is the only way to keep the oldest within 5 s throughout. But an old view's second round waits for all young views' first, so each band of ranks needs exchanges of its own. |
| Shed the dearest views | Fewer would trail, but anyone's new view could then displace an old one. |
| Hold back the tables of views that were shed | They would return sooner, at the cost of the older views on those tables. |

## What remains

- The oldest views go over 5 s as the overload begins.
- A rate that rises past the capacity at once never becomes steady. It counts as a flood: its table's views are late together, and other tables' are not.
- Views that are shed catch up each alone, without shared lookups. With hundreds of views that was not measured.
