//! Scenario files, ground truth, and the sensor and radio models.
