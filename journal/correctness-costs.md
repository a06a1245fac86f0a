# What the fixes of 0.5.0 cost
