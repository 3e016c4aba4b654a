//! A speed or an altitude that approaches a setpoint at a constant rate, and then holds it.

#[derive(Clone, Copy, Debug)]
pub(crate) struct Ramp {
    pub initial: f64,
    pub setpoint: f64,
    /// The magnitude of the change in each second. Positive unless `initial` equals `setpoint`.
    pub rate: f64,
}

impl Ramp {
    pub fn new_constant(value: f64) -> Self {
        Self { initial: value, setpoint: value, rate: 0.0 }
    }

    fn compute_duration_s(&self) -> f64 {
        if self.rate == 0.0 { 0.0 } else { (self.setpoint - self.initial).abs() / self.rate }
    }

    fn compute_slope(&self, elapsed_s: f64) -> f64 {
        let is_changing = elapsed_s < self.compute_duration_s();
        if is_changing { self.rate.copysign(self.setpoint - self.initial) } else { 0.0 }
    }

    pub fn compute_value(&self, elapsed_s: f64) -> f64 {
        match self.compute_slope(elapsed_s) {
            0.0 => self.setpoint,
            slope => self.initial + slope * elapsed_s,
        }
    }

    /// Returns the integral from 0 to `elapsed_s`, which for a speed is the distance.
    pub fn compute_integral(&self, elapsed_s: f64) -> f64 {
        let changing_s = elapsed_s.min(self.compute_duration_s());
        let mean = (self.initial + self.compute_value(changing_s)) / 2.0;
        changing_s * mean + (elapsed_s - changing_s) * self.setpoint
    }

    /// The inverse of [`Ramp::compute_integral`]. An `integral` of 0 or less is returned as it is.
    pub fn find_elapsed_s(&self, integral: f64) -> f64 {
        let duration_s = self.compute_duration_s();
        let remainder = integral - self.compute_integral(duration_s);
        if integral <= 0.0 {
            return integral;
        } else if remainder > 0.0 {
            return duration_s + remainder / self.setpoint;
        }
        let squared_value = self.initial * self.initial + 2.0 * self.compute_slope(0.0) * integral;
        2.0 * integral / (self.initial + squared_value.max(0.0).sqrt())
    }
}
