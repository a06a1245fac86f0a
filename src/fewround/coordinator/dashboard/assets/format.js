const COMPACT_NUMBER = new Intl.NumberFormat("en", { notation: "compact", compactDisplay: "long", maximumSignificantDigits: 3 });
const TIME = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "long" });

export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatRowCount(count) {
  return count < 1e6 ? formatCount(count, "row") : `${COMPACT_NUMBER.format(count)} rows`;
}

export function formatDuration(seconds) {
  if (seconds < 1) return `${Math.round(Math.max(seconds, 0) * 1000)} ms`;
  if (seconds < 90) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  return seconds < 48 * 3600 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}

/** `now` is the leader's time, since the browser's clock may differ. */
export function formatAge(time, now) {
  return now - time < 60 ? "just now" : `${formatDuration(Math.max(now - time, 90))} ago`;
}

export function formatTime(time) {
  return TIME.format(new Date(time * 1000));
}

export function formatNumber(value, digitCount = 3) {
  const isExtreme = value !== 0 && (Math.abs(value) < 1e-4 || Math.abs(value) >= 1e7);
  const text = isExtreme ? value.toExponential(digitCount - 1) : String(Number(value.toPrecision(digitCount)));
  return text.replace(/^-/, "−");
}
