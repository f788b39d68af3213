# L11: sensors refused a restored cluster after one wrong clock

Found by a model that tested devices. A node's clock was once 30 days ahead. After a later restore no sample was collected.

The owner's own clock was the lower bound of its epoch. Sensors kept that epoch, and the backup did not. A clock that is
behind after the restore had the same effect.

| Option | Assessment |
|---|---|
| Sensors report their epoch | Needs a new radio format. |
| Raise the epoch while a link is silent | Uses up the numbers, and leaves sensors ahead of the next restore. |
| The lesser of the owner's and the gateway's time | Still fails with a clock that is behind. |
| **A time that a majority of replicas has reached, and then link time** | Chosen. |

Replicas report their clocks with their promises. If the first tick's link time, which is voted, gives a higher number,
the owner claims another epoch before any beacon.

The cost is one more epoch when a gateway reaches the owner of a link with one replica. An epoch that an earlier release, or
a majority of wrong clocks, has put in the future stays there.

`test_one_wrong_clock_does_not_lock_sensors_out_of_a_restored_cluster` shows both directions. The script exits 0.
