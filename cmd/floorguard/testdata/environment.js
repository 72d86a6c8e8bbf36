/** @param {string} name */
export function getVariable(name) {
  const value = process.env[name];
  if (!value) throw new Error(`the environment variable ${name} is not set; run this file through 'go test'`);
  return value;
}
