# Why shorter code lengths do not all reach the air

## Method
We recorded each block's prediction, and replayed the blocks through the real rate reviewer and search, with arithmetic in place of the radio: no loss, 36 bits per command and 40 per retry, plus a share of a beacon. Large links were sampled at one sensor in three. These figures precede the changes below.

## Bits per block of 56 readings
| Workload | Code length | Tag and header | Margin | Commands | Retries | Sum | Self-contained |
|---|---|---|---|---|---|---|---|
| `operating` | 61 | 41 | 14 | 1 | 2 | 120 | 310 |
| `storm` | 68 | 41 | 15 | 2 | 4 | 131 | 342 |
| Brady | 137 | 41 | 30 | 7 | 10 | 225 | 343 |
| Waterloo | 36 | 41 | 17 | 12 | 6 | 112 | 96 |
| Ponca | 104 | 41 | 11 | 5 | 5 | 166 | 157 |

Margin includes the blocks that were sent self-contained. On `operating`, 58 of the 61 bits are the field's entropy.

## Brady
A gain of 1.6 allows about 185 bits. A block's code length varies by 15 bits even given its activity and its neighbours, and the search needs 5 more than the code length. Each of these changed the sum by at most 1%: a faster mean, a faster common bias, more weight for the forecast, a retry price of 50, dearer commands, less spread, and no added caution. Fixed slopes from 2/7 to 4/7 were worse. Pacing by the activity cost 4 bits.

The activity follows the amplitude with slope 0.9 over minutes, but only 0.4 from block to block. Untried: an activity that the sensor averages over several blocks.

## The bridges
Neighbours save 28 bits of Waterloo's 63. But trucks make the need vary so much that the best line over the activity, chosen with hindsight, costs 66 bits with its retries, against 56 for the self-contained code after its shorter tag. On Ponca it is 142 against 116. Without pacing they are 114 and 187. A retry costs about 110 bits there, because it shares its beacon with nothing.

So these links should stay self-contained, and the loss was in trying not to: after each calm block a syndrome rate looked cheaper. Charging an untried rate 1.2 commands took Waterloo from 112 to 100 bits and Ponca from 166 to 159, and left `operating` at 120.
