# Statements were misread in three more ways, and a halt was refused for one letter

**Found by** a model trying brokers' published forms.

| Seen | Now |
|---|---|
| The rows of two dates were added up. | A column that dates the statement must have one value. Taking the latest date would mean guessing whether 3/4 follows 4/3. Columns such as `Open Date` date lots, and may differ. |
| "Equity Short" beside a positive quantity counted as long. | It is refused. Refusing every cell with the word would refuse funds such as "Short S&P 500", so only kinds of holding count. |
| One account's `Summary` hid another account's lot of the same size. | A summary stands for its own account's lots. |
| `POST /api/halt` refused a reason in Latin-1. | A halt that cannot be read as UTF-8 is read as Latin-1. No other route does that. |

Of 76 ways to save one statement, 62 read alike, six were refused with their line, and the rest had a changed symbol or no rows, which `reconcile` lists as differences.

**Tests.** `BrokerFileTest` and `AccessTest`.
