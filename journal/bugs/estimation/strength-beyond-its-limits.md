# The exact steps of two wide factors keep a strength that starts beyond its limits

- **Found by:** A developer, in the random model of seed 3049.
- **Showed:** Shrunk slopes of a sum insured were refused: "has no estimate within the precision of a wide fit".
- **Cause:** The initial strength was below its lower limit by more than one step. Both ends of the step's range were then equal, which marks a fixed strength.
- **Fix:** The range of each step includes 0.
- **Cost:** That model takes 16 rounds.
- **Test:** `test_initial_strength_below_its_lower_limit_moves`.
