# The audit blamed honest devices for one liar

## How it showed

A model-run check of the request record ran one device with wrong term points. `audit --colluders all` reported that two honest devices could assemble unrevoked secrets.

## Cause

A dispute drops the liar's terms, so any two others cover the rest. With the liar, those are K faulty devices.

## Fix

For such a point, only sets with a member in each disputed group derive terms. If no set has, all are tried. The report lists the disputed groups.

## Cost

States do not keep the evidence of a dispute, so `--colluders all` takes a forged one that some set explains for a real one. Named colluders, which the simulation uses, are always tried.

## Tests

The report's case in `regressions/`.
