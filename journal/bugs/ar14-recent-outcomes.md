# AR14: `orders --recent` and `cancelled` missed late outcomes

A tester's lead. The manual promises the outcomes of the last minute. An order that was sent just now was not listed if its cause was older, as after an outage. Nor was an intent that a long outage had cancelled.

**Cause.** Both used the filter of `export`, which goes by the time of the cause.

**Fix.** They select by the outcome's time. A volume's header now bounds that time too, so others are still passed over unread. `export` is unchanged.

**Test.** `AuditTest.recentOutcomesIncludeThoseOfOldCauses` fails if the header bounds only the causes.

**Cost.** One more field in a query of wire version 3. In a volume of an earlier release, an outcome is found only if some cause or fill there is as recent.
