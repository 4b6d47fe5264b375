// Opens the URL in argv[3] with the browser in argv[2]. Each input line is a JSON array of a
// Playwright Page method and its arguments, and is answered by one line with the result.
const { createInterface } = require("node:readline");
const { chromium } = require("playwright-core");

async function serveCommands() {
  const browser = await chromium.launch({ executablePath: process.argv[2], args: ["--disable-quic"] });
  const url = new URL(process.argv[3]);
  const page = await browser.newPage({
    httpCredentials: { username: url.username, password: url.password },
    viewport: { width: 1280, height: 720 },
  });
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  await page.goto(url.origin);
  for await (const line of createInterface({ input: process.stdin })) {
    const [method, ...parameters] = JSON.parse(line);
    const value = await page[method](...parameters).catch((error) => void errors.push(error.message));
    console.log(JSON.stringify({ value: method === "evaluate" ? value : null, errors }));
  }
  await browser.close();
}

serveCommands();
