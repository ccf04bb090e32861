const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const decimalFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

export const formatCount = (count) => count.toLocaleString("en");
export const formatCompact = (value) => compactFormat.format(value);
export const formatPercent = (percent) => `${Math.round(percent)}%`;
export const formatDuration = (milliseconds) => (milliseconds < 1000 ? `${Math.round(milliseconds)} ms` : `${decimalFormat.format(milliseconds / 1000)} s`);
export const formatBytes = (bytes) => (bytes < 2 ** 30 ? `${Math.round(bytes / 2 ** 20)} MiB` : `${decimalFormat.format(bytes / 2 ** 30)} GiB`);
