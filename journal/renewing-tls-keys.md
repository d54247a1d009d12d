# Renewing a link's TLS keys

**Problem (Z13).** RFC 8446 advises at most about 360 GiB for one key of AES-GCM. A busy link passes that in about five days, and nothing ever renewed a key. Found by reading.

| Option | Result |
|---|---|
| TLS 1.3's own key update | BoringSSL has it, but Netty's binding offers no way to start one. |
| The JDK's TLS, which updates keys by itself | Not built. It allocates for each record, on the order's path. |
| Close the link and dial again | Not built. An exchange connection would need new grants, and a log's link would look like a failure. |
| A new handshake on the same socket | Not built. Both ends must stop for two round trips, which is a failover with a far witness. |
| **Open a second connection, and go on there** | Chosen. Nothing waits. |

After 64 GiB, counted both ways, the dialer connects again and names the link by a number that the listener drew. Once the new connection is greeted, each end writes an end mark on the old one
and goes on in the new. A reader holds the new connection's frames back until it has read that mark, so their order is kept. A renewal that fails changes nothing, and is tried again after 250 ms.

`KeyRenewalTest` lowers the limit to 100 kB, and sends numbered frames both ways through a relay that counts the connections.

**Not covered.** A desk's HTTPS and a venue's TLS, whose connections end long before that much.
