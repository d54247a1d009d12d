# AR8: a second `rollback` undid a later setting

Found by comparing the audit's model of `rollback` with the product. After `rollback`, `pause`, `resume` and `set`, another `rollback` put the old parameters back. The model and the manual say that it changes nothing.

**Cause.** Log nodes keep the earlier code after a rollback, in case it [failed](na4-failed-rollback.md). They forgot it only at a change of settings that came straight after.

**Fix.** They remember that the settings are a rollback's, through any change that leaves those as they are. The audit's model was right, and only named an action that no longer exists.

**Test.** `RollbackTest.aSecondRollbackUndoesNoSettingWhateverCameBetween`.

**Cost.** One more stored field.
