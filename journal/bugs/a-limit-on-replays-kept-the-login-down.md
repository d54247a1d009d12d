# A venue's limit on replays kept the login down

A model that read venues' published rules found this. CME serves 2,500 messages for one ResendRequest. The gateway always
asked for everything (EndSeqNo 0). After 2,600 fills during an outage, a mock with that rule rejected each request, and
each new Logon asked again. The Reject waited behind the gap, so the alert did not show it. A venue that sends only the
first 2,500 without a word cost 3 s and a Logon for each 2,500.

## Options

| Option | Why not |
|---|---|
| A setting for the size, as QuickFIX/J has | The operator learns that it was needed only during an outage. |
| Always name an end | FIX recommends the open end, and short gaps worked with it. It stays for gaps under 2,500. |
| Ranges that shrink until the venue serves them | Chosen. It needs no setting. |

`Replay` starts with ranges of 2,500, and keeps what it learns for the login's later connections at that site.

- A Reject of the request halves the range at once, even though it arrives beyond the gap. If a single message is refused
  too, the connection ends with the venue's words.
- A connection that ends with none of a long range served halves it. That covers venues that log out, or say nothing.
- A replay that pauses for 50 ms draws a TestRequest. If the echo comes and the replay has not moved, the replay is over,
  and its length is the new range. A timer alone would take a slow link for a limit, and ask for everything twice.

The end of a range is not logged. The log numbers the request, and the holder words it, so a node of the former release
can be the other member.

## A wrong first version

Some engines follow a range with a GapFill over everything after it, reports included. The first version cut a GapFill
off at the end of its range, and asked for the next range as soon as the last message of one had come. The trailing
GapFill then looked like the answer to the next request, and `ReplayLimitTest` lost 788 of 900 fills. Now the next range
waits for the echo of a TestRequest. That costs one more round trip for each 2,500 messages.

A venue that cuts a replay short within the range that was asked for, and also fills the rest of it with a GapFill, lies.
Only the check of CumQty can catch that.
