# Letting stored records gain fields

Version 1 of every format is released, and several fixes needed new fields in log entries and in a lane's summary. The codec lays a
record's components end to end, with no version and no length.

| Option | For | Against |
|---|---|---|
| SBE | Flyweights, and versioned fields from a library | Its bytes are not version 1's, so the old codec would stay as a reader, and every stored record would be described twice. A deployment's bytes are part of each replica's hash, so they cannot change at all. |
| New fields at the end of a message, absent if the bytes end | No marker | It does not work for a record inside a list, and the summary is mostly lists. It also hides a message that was cut short. |
| **`@Since(n)` on a component, and a version byte behind a tag whose high bit is set** | A type that has gained nothing keeps its bytes. It works at any depth. An older reader refuses the message. | It is our own, about 50 lines. |

SBE was judged from its format and not built. A missing component is read from a buffer of zeros, which gives every type its empty
value with no table of defaults. Two readers had used the tag's accessor for an ordinary byte, and would have accepted a damaged high bit. They read the byte themselves now.

[Rolling upgrades](cluster-version.md) came later. For this step they would have needed new nodes to speak the old lease and commit
rules too, which is code kept only for old programs.
