# TE6: the bust of an old fill waited for two minutes

**Found by** a model testing the gateway's fixes. It was seen once, when the bust crossed a replace.

**Cause.** The first fix of [K104](k104-bust-makes-room-for-an-excess.md), which lay in the gateway.

**Fix.** That fix was taken out, and the replicas' limits count the busted shares instead. The finder's script then passed. It has no test of its own, since the code is gone.
