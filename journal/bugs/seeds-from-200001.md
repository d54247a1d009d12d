# Seeds 200001 to 240047

40,047 seeds ran, each once, and nine failed. None ran on the final code.

| Code | Seeds | Failed |
|---|---|---|
| `5bf733fa` | 200001 to 222011 | 7 |
| `5ac6f625`, with SE6's fix and the stricter checks | 222012 to 237863 | 2 |
| `09737bf4` | 237864 to 240047 | 0 |

| Seeds | Cause |
|---|---|
| 205002, 212140 | The product: [SE6](se6-a-chosen-site-that-keeps-lapsing.md) |
| 224325 | The product: [SE7](se7-a-witness-on-a-disk-of-no-size.md) |
| 202050, 211808, 214366, 218726 | The simulator harmed both copies of the exchange's journal. |
| 226272 | It planted a divergence with no trusted start left. |
| 218762 | The check of a split missed that a planted lack of memory struck late. |

[Changed tests](../changed-tests.md#the-last-fixes) has the last three.
