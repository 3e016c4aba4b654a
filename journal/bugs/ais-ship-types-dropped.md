# AIS ship types from 100 to 255 were dropped

**Found by** the independent test of clients and connectors.

**Symptom.** Such a ship had no `ship_type`, or kept its earlier one.

**Cause and fix.** The `ais` crate maps these codes to "not available". The decoder now reads the 8 bits itself.

**Test.** `every_ship_type_is_decoded`.
