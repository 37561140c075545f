# Consoles refuse the remedy of conflicting_settings

**Found by** a model-run test of amendments.

**How it showed.** Two devices had an expired amendment. `status` advised any amendment, which their consoles refused.

**Cause.** A console approves no second amendment for a version that a voter has, and the remedy ignored that.

**Fix.** If a minority has a later version than the others, the remedy is to approve the same change again. The rule of the consoles is unchanged.

**Failed attempt.** Advising any amendment first, and the same change after a refusal: consoles that had approved the first then refused the second for a day.

**Test.** `operator/conflicting_settings_remedy_is_refused` in `regressions/cases`.
