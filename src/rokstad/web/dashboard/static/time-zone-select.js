// The choice of time zone. The URL always gets it, since a recipient may have chosen another.
// The browser remembers it for URLs without one.

import { getParameter, setParameters } from "./route.js";
import { getTimeZone, setTimeZone } from "./time.js";

const STORAGE_KEY = "time-zone";
const BROWSER_ZONE = new Intl.DateTimeFormat().resolvedOptions().timeZone;

// Returns a function that applies the zone of the current URL, and returns a warning or null.
export function attachTimeZoneSelect(select, handleChange) {
  select.onchange = () => {
    localStorage.setItem(STORAGE_KEY, select.value);
    setParameters({ zone: select.value });
    handleChange();
  };
  return function applyTimeZone() {
    const defaultZone = select.value || localStorage.getItem(STORAGE_KEY) || "UTC";
    const requestedZone = getParameter("zone") ?? defaultZone;
    try {
      setTimeZone(requestedZone);
    } catch {
      setTimeZone("UTC");
    }
    const zone = getTimeZone();
    const names = new Set(["UTC", BROWSER_ZONE, ...Intl.supportedValuesOf("timeZone"), zone]);
    select.replaceChildren(
      ...[...names].map((name) => new Option(name, name, false, name === zone)),
    );
    setParameters({ zone });
    return zone === requestedZone
      ? null
      : `This browser does not know the time zone “${
        requestedZone.slice(0, 40)
      }”. All times are in UTC.`;
  };
}
