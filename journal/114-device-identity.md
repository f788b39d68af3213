# Which device an acknowledgement is for

## Problem
Format 1 identified a device by its address and key. Two devices with one sensor's file, or a reused address after a restore, took each other's acknowledgements.

## Options
| Option | Cost | Verdict |
|---|---|---|
| A device id in every packet | At least 2 bytes on a block of 14 | Too dear |
| A device id in acknowledgements | Nothing on blocks, but acknowledgements are shared by all sensors, and readings still merge | Does not keep the promise |
| The tag covers a random series id, which the collector learns once and admits | One report and one setup per device and epoch | Kept |

The series id is drawn when the flash is created, so a copied configuration gets another one. A device obeys acknowledgements only after its own admission.

## What failed
- A second device that is never addressed learned nothing, and kept colliding with the first one's slot. It now synchronizes periodically, and its report says whether it was overlooked or displaced.
- The duplicate was forgotten at a failover, which cleared its alarm. It is now part of the replicated state.

## Limit
A copy of the flash file has the same series id. The collector cannot tell that copy from the original.
