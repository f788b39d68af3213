// The cookies that scripts can access. All ports of a host share them.

// The key of the token cookie.
export const KEY_COOKIE = "__Host-rokstad_key";
// Tells other tabs to which node the session has moved.
export const DESTINATION_COOKIE = "__Host-rokstad_destination";
// The browser's time of the last sign-out, in milliseconds.
export const SIGN_OUT_COOKIE = "__Host-rokstad_sign_out";

export function getCookie(name) {
  return document.cookie.match(`(?:^|; )${name}=([^;]*)`)?.[1] ?? null;
}

// A `value` of null deletes the cookie.
export function setCookie(name, value) {
  const expiry = value === null ? "; Max-Age=0" : "";
  document.cookie = `${name}=${value ?? ""}; Path=/; Secure; SameSite=Strict${expiry}`;
}
